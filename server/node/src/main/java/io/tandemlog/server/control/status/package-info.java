/** Collects the nodes' reports, and derives the cluster's health from them. */
@NullMarked
package io.tandemlog.server.control.status;

import org.jspecify.annotations.NullMarked;
