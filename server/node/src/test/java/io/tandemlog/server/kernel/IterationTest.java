package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class IterationTest {

  private final Loop first = new Loop();
  private final Loop second = new Loop();
  private final List<String> events = new ArrayList<>();

  @Test
  void sealsAfterAllInputAndFlushesAfterTheSealsOutput() {
    first.flushes.add(() -> events.add("flush"));
    first.seals.add(
        () -> {
          events.add("seal");
          first.handOvers.add(() -> second.tasks.add(() -> events.add("append")));
        });
    second.tasks.add(() -> second.handOvers.add(() -> first.tasks.add(() -> events.add("input"))));
    Iteration.runPhases(List.of(first, second));
    assertThat(events).containsExactly("input", "seal", "append", "flush");
  }

  @Test
  void sendsAfterTheSealsOutputAndFlushesAnotherLoopsSession() {
    Runnable enqueue = () -> second.flushes.add(() -> events.add("flush"));
    first.sends.add(
        () -> {
          events.add("send");
          first.handOvers.add(() -> second.tasks.add(enqueue));
        });
    first.seals.add(() -> first.tasks.add(() -> events.add("append")));
    Iteration.runPhases(List.of(first, second));
    assertThat(events).containsExactly("append", "send", "flush");
  }

  @Test
  void flushesWhatAFlushSends() {
    first.flushes.add(() -> first.sends.add(() -> first.flushes.add(() -> events.add("link"))));
    Iteration.runPhases(List.of(first, second));
    assertThat(events).containsExactly("link");
  }

  @Test
  void endlessTasksDoNotPreventTheFlush() {
    submitForever();
    first.flushes.add(() -> events.add("flush"));
    Iteration.runPhases(List.of(first, second));
    assertThat(events).containsExactly("flush");
    assertThat(second.tasks).hasSize(1);
  }

  private void submitForever() {
    second.tasks.add(this::submitForever);
  }

  private static final class Loop implements Iteration.Phases {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    final Queue<Runnable> handOvers = new ArrayDeque<>();
    final Queue<Runnable> seals = new ArrayDeque<>();
    final Queue<Runnable> sends = new ArrayDeque<>();
    final Queue<Runnable> flushes = new ArrayDeque<>();

    @Override
    public boolean runTasks() {
      return runQueue(tasks);
    }

    @Override
    public boolean runHandOvers() {
      return runQueue(handOvers);
    }

    @Override
    public boolean runSeals() {
      return runQueue(seals);
    }

    @Override
    public boolean runSends() {
      return runQueue(sends);
    }

    @Override
    public boolean runFlushes() {
      return runQueue(flushes);
    }

    private static boolean runQueue(Queue<Runnable> queue) {
      List<Runnable> batch = List.copyOf(queue);
      queue.clear();
      batch.forEach(Runnable::run);
      return !batch.isEmpty();
    }
  }
}
