/** What a partition serves to gateways: live records, catch-up reads and stream requests. */
@NullMarked
package io.tandemlog.server.leader;

import org.jspecify.annotations.NullMarked;
