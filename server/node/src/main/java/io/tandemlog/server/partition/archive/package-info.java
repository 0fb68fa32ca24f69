/** Moves old records to an object store. See {@code docs/internals/archive.md}. */
@NullMarked
package io.tandemlog.server.partition.archive;

import org.jspecify.annotations.NullMarked;
