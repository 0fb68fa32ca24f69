/** A gateway's follows: positions with credit, fed by live records or by catch-up reads. */
@NullMarked
package io.tandemlog.server.gateway.follow;

import org.jspecify.annotations.NullMarked;
