/** Verifies a node's stored data in the background, and has what is damaged repaired. */
@NullMarked
package io.tandemlog.server.scrub;

import org.jspecify.annotations.NullMarked;
