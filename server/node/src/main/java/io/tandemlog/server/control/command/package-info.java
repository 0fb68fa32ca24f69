/** The arguments, results and errors of administrative commands. */
@NullMarked
package io.tandemlog.server.control.command;

import org.jspecify.annotations.NullMarked;
