/** The messages of the commit protocol, and the parts of them that partitions log. */
@NullMarked
package io.tandemlog.server.messages.operation;

import org.jspecify.annotations.NullMarked;
