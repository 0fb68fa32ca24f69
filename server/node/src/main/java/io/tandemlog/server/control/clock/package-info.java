/** Corrects cluster time towards the wall clocks of the members. */
@NullMarked
package io.tandemlog.server.control.clock;

import org.jspecify.annotations.NullMarked;
