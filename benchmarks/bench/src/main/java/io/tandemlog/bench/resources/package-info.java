/** Samples CPU, memory, disk, network and connections of processes from Linux. */
@NullMarked
package io.tandemlog.bench.resources;

import org.jspecify.annotations.NullMarked;
