/** The commit protocol, which only a leader runs: admission, votes, publication and recovery. */
@NullMarked
package io.tandemlog.server.partition.commit;

import org.jspecify.annotations.NullMarked;
