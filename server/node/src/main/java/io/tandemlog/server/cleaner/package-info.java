/** Local upkeep of a node's stored records: frees log space, expires keys and repairs damage. */
@NullMarked
package io.tandemlog.server.cleaner;

import org.jspecify.annotations.NullMarked;
