package io.tandemlog.server.control.routing;

import java.util.List;
import java.util.function.Consumer;

/** Sends the control plane's updates to every loop, where they are applied in order. */
public record LoopViews(List<LoopView> views) {
  public void publishUpdate(Consumer<LoopView> update) {
    for (LoopView view : views) {
      view.getLoop().execute(() -> update.accept(view));
    }
  }
}
