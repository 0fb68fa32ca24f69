/** What the commands share: standard streams, input and output formats, and client options. */
@NullMarked
package io.tandemlog.cli.io;

import org.jspecify.annotations.NullMarked;
