package io.tandemlog.server.control.context;

/** The control plane's messages. All go to loop 0 on the control lane, unless noted. */
public final class MessageTypes {
  public static final int RESTART_GROUP = 38;

  private MessageTypes() {}
}
