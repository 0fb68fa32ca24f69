/** The leader's half of the commit protocol: admission, votes, results and recovery. */
@NullMarked
package io.tandemlog.server.partition.commit;

import org.jspecify.annotations.NullMarked;
