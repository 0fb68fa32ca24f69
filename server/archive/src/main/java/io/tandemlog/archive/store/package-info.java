/** Stores of immutable objects: a directory, and S3. */
@NullMarked
package io.tandemlog.archive.store;

import org.jspecify.annotations.NullMarked;
