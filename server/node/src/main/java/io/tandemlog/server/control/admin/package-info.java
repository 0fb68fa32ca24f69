/** The administrative commands of a member. */
@NullMarked
package io.tandemlog.server.control.admin;

import org.jspecify.annotations.NullMarked;
