package io.tandemlog.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link FollowSet} of independent follows, so that one blocked handler call stalls only one. */
final class HandlerFollowSet implements FollowSet {
  private final FollowTable table;
  private final FollowHandler handler;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private boolean isClosed;

  private final class Member extends HandlerFollow {
    Member(String stream, FollowOptions options) {
      super(HandlerFollowSet.this.table, stream, options, handler);
    }

    @Override
    public void close() {
      super.close();
      synchronized (HandlerFollowSet.this) {
        members.remove(getStream(), this);
      }
    }
  }

  HandlerFollowSet(FollowTable table, FollowHandler handler) {
    this.table = table;
    this.handler = handler;
  }

  @Override
  public void add(Collection<String> streams, FollowOptions options) {
    for (String stream : streams) {
      Member member = new Member(stream, options);
      if (register(member)) {
        member.start();
      }
    }
  }

  @Override
  public void remove(Collection<String> streams) {
    for (String stream : streams) {
      Follow follow = getFollow(stream);
      if (follow != null) {
        follow.close();
      }
    }
  }

  @Override
  public synchronized @Nullable Follow getFollow(String stream) {
    return members.get(stream);
  }

  @Override
  public synchronized int size() {
    return members.size();
  }

  @Override
  public void close() {
    List<Member> closing;
    synchronized (this) {
      isClosed = true;
      closing = new ArrayList<>(members.values());
    }
    closing.forEach(Member::close);
  }

  private synchronized boolean register(Member member) {
    if (isClosed) {
      throw new IllegalStateException("the FollowSet is closed");
    }
    return members.putIfAbsent(member.getStream(), member) == null;
  }
}
