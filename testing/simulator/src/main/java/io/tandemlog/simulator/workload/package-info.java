/** Random use of the public client, recorded as a history. */
@NullMarked
package io.tandemlog.simulator.workload;

import org.jspecify.annotations.NullMarked;
