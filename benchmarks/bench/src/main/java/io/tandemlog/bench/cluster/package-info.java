/** A cluster of real node processes on the loopback interface. */
@NullMarked
package io.tandemlog.bench.cluster;

import org.jspecify.annotations.NullMarked;
