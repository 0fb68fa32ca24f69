/** Event loops and connections on real threads and sockets. */
@NullMarked
package io.tandemlog.protocol.transport.netty;

import org.jspecify.annotations.NullMarked;
