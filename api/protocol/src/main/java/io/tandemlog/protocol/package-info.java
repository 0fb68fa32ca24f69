/** The client wire protocol, specified in {@code docs/protocol.md}: frames, errors and limits. */
@NullMarked
package io.tandemlog.protocol;

import org.jspecify.annotations.NullMarked;
