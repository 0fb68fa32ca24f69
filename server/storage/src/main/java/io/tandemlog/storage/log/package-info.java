/** The shared log. It has no thread and no clock: a driver calls the steps of the group commit. */
@NullMarked
package io.tandemlog.storage.log;

import org.jspecify.annotations.NullMarked;
