/** The {@code bench} and {@code demo} commands. */
@NullMarked
package io.tandemlog.cli.bench;

import org.jspecify.annotations.NullMarked;
