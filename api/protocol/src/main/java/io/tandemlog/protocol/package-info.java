/**
 * The client wire protocol, specified in {@code docs/reference/protocol.md}: frames, errors and
 * limits.
 */
@NullMarked
package io.tandemlog.protocol;

import org.jspecify.annotations.NullMarked;
