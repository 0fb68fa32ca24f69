/**
 * The interfaces and values that all parts of a node share: its loops, messenger, view of the
 * cluster and time.
 */
@NullMarked
package io.tandemlog.server.kernel;

import org.jspecify.annotations.NullMarked;
