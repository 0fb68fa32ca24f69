/** Executes the client requests that a RESPONSE frame answers. */
@NullMarked
package io.tandemlog.server.gateway.request;

import org.jspecify.annotations.NullMarked;
