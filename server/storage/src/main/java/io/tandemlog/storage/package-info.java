/** A node's durable state: one shared append-only log and one ordered key-value store. */
@NullMarked
package io.tandemlog.storage;

import org.jspecify.annotations.NullMarked;
