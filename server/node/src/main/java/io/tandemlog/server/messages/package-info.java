/**
 * Where gateways and partitions meet: their messages, requests and responses, and the record
 * format.
 */
@NullMarked
package io.tandemlog.server.messages;

import org.jspecify.annotations.NullMarked;
