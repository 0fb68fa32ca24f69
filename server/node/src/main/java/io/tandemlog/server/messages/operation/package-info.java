/** The operations in a partition's log, and their encoding. */
@NullMarked
package io.tandemlog.server.messages.operation;

import org.jspecify.annotations.NullMarked;
