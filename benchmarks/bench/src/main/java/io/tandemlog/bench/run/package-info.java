/** A whole benchmark run: the cluster, the load, the monitors, and the other load machines. */
@NullMarked
package io.tandemlog.bench.run;

import org.jspecify.annotations.NullMarked;
