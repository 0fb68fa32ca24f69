/** The {@code tandem} command line. */
@NullMarked
package io.tandemlog.cli;

import org.jspecify.annotations.NullMarked;
