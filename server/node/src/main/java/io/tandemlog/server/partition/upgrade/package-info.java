/**
 * Opens partitions of data formats 1 to 3, in which every replica executed each transaction. The
 * rules here must never change, because they reproduce votes that earlier releases have sent.
 */
@NullMarked
package io.tandemlog.server.partition.upgrade;

import org.jspecify.annotations.NullMarked;
