/** The file operations that the log needs, and a crash-safe small file on top of them. */
@NullMarked
package io.tandemlog.storage.file;

import org.jspecify.annotations.NullMarked;
