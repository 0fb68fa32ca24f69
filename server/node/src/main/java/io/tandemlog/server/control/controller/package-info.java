/** The Raft group that changes the metadata, and the requests to its leader. */
@NullMarked
package io.tandemlog.server.control.controller;

import org.jspecify.annotations.NullMarked;
