/** A cluster of real node processes on the loopback interface. */
@NullMarked
package io.tandemlog.localcluster;

import org.jspecify.annotations.NullMarked;
