/** The leader of every group, and each loop's view of the cluster. */
@NullMarked
package io.tandemlog.server.control.routing;

import org.jspecify.annotations.NullMarked;
