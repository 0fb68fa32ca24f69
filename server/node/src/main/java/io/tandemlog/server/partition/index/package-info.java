/** Where a partition's records are: the index, in memory and in the store. */
@NullMarked
package io.tandemlog.server.partition.index;

import org.jspecify.annotations.NullMarked;
