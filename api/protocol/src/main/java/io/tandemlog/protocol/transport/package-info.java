/** The interfaces through which state machines get time, randomness and the network. */
@NullMarked
package io.tandemlog.protocol.transport;

import org.jspecify.annotations.NullMarked;
