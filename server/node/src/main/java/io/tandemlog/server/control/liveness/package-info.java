/** Detects failed, slow and unreachable nodes with heartbeats and probes. */
@NullMarked
package io.tandemlog.server.control.liveness;

import org.jspecify.annotations.NullMarked;
