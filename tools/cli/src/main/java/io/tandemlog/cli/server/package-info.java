/** The {@code server} command and its configuration. */
@NullMarked
package io.tandemlog.cli.server;

import org.jspecify.annotations.NullMarked;
