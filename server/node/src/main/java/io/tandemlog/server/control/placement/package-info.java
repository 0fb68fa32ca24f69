/** Plans where replicas and leaders belong, as functions of the metadata. */
@NullMarked
package io.tandemlog.server.control.placement;

import org.jspecify.annotations.NullMarked;
