/** Raft as a pure state machine over indexes, terms and configurations. */
@NullMarked
package io.tandemlog.raft;

import org.jspecify.annotations.NullMarked;
