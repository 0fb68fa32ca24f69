/** Quotas by prefix, and a node's accounts of them. See {@code docs/internals/quotas.md}. */
@NullMarked
package io.tandemlog.server.kernel.quota;

import org.jspecify.annotations.NullMarked;
