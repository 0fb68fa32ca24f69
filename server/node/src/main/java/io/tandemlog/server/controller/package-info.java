/** The cluster's metadata, the placement of replicas, and the Raft group that changes both. */
@NullMarked
package io.tandemlog.server.controller;

import org.jspecify.annotations.NullMarked;
