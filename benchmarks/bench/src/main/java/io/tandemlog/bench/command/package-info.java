/** The {@code bench} and {@code demo} commands. */
@NullMarked
package io.tandemlog.bench.command;

import org.jspecify.annotations.NullMarked;
