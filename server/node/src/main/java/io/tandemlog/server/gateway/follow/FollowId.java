package io.tandemlog.server.gateway.follow;

/** A follow's id on its connection. The follow extends it, so that a hash set needs no keys. */
class FollowId {
  final int id;

  FollowId(int id) {
    this.id = id;
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof FollowId followId && id == followId.id;
  }

  @Override
  public final int hashCode() {
    return id;
  }
}
