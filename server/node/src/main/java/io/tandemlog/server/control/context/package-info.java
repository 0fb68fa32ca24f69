/** The services, settings and message types that the parts of the control plane share. */
@NullMarked
package io.tandemlog.server.control.context;

import org.jspecify.annotations.NullMarked;
