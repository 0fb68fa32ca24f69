/** The {@code backup} commands. */
@NullMarked
package io.tandemlog.cli.backup;

import org.jspecify.annotations.NullMarked;
