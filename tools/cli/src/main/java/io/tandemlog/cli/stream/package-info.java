/** The commands that read, inspect and shorten streams. */
@NullMarked
package io.tandemlog.cli.stream;

import org.jspecify.annotations.NullMarked;
