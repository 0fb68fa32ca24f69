/** Where a partition's records are: the record format and the index, in memory and in the store. */
@NullMarked
package io.tandemlog.server.stream;

import org.jspecify.annotations.NullMarked;
