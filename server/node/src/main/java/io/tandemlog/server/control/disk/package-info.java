/** The identity of a node's disk, and the stamps that detect an old copy of it. */
@NullMarked
package io.tandemlog.server.control.disk;

import org.jspecify.annotations.NullMarked;
