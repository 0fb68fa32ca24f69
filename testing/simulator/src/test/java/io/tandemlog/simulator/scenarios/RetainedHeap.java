package io.tandemlog.simulator.scenarios;

import io.netty.buffer.ByteBuf;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedDisk;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.simulator.runtime.TrackingAllocator;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Measures the objects that a simulated node can reach, without its buffers, its disk and its
 * network. It reads the objects themselves, so it does not depend on any estimate of the node's.
 * Sizes are those with compact headers and compressed references.
 */
final class RetainedHeap {
  private static final int HEADER_BYTES = 8;
  private static final int REFERENCE_BYTES = 4;

  /** The JDK's collections are closed to reflection, so each entry counts as one hash node. */
  private static final int ENTRY_BYTES = 32;

  private static final List<Class<?>> EXCLUDED_TYPES =
      List.of(
          ByteBuf.class,
          Scheduler.class,
          SimulatedCluster.class,
          SimulatedDisk.class,
          SimulatedHost.class,
          SimulatedNetwork.class,
          SimulatedNode.class,
          TrackingAllocator.class);

  private static final List<String> EXCLUDED_NAME_PREFIXES =
      List.of("io.tandemlog.storage.", "io.tandemlog.simulator.runtime.SimulatedConnection");

  private final Map<Class<?>, Layout> layouts = new HashMap<>();
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Object> unmeasured = new ArrayDeque<>();

  /** {@code isJdkContainer} also holds for a subclass of one of the JDK's collections. */
  private record Layout(
      boolean isExcluded, boolean isJdkContainer, int bytes, List<Field> references) {}

  private RetainedHeap() {}

  static long measureBytes(SimulatedNode node) {
    RetainedHeap heap = new RetainedHeap();
    heap.addObject(node.getNode());
    long bytes = 0;
    while (!heap.unmeasured.isEmpty()) {
      bytes += Math.ceilDiv(heap.measureObject(heap.unmeasured.remove()), Long.BYTES) * Long.BYTES;
    }
    return bytes;
  }

  private void addObject(Object object) {
    if (object != null && !getLayout(object.getClass()).isExcluded && visited.add(object)) {
      unmeasured.add(object);
    }
  }

  private long measureObject(Object object) {
    Class<?> type = object.getClass();
    if (type.isArray()) {
      if (object instanceof Object[] elements) {
        Arrays.stream(elements).forEach(this::addObject);
      }
      long elementBytes = getValueBytes(type.getComponentType());
      return HEADER_BYTES + Integer.BYTES + elementBytes * Array.getLength(object);
    }
    Layout layout = getLayout(type);
    for (Field field : layout.references) {
      try {
        addObject(field.get(object));
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot read " + field, e);
      }
    }
    return layout.bytes + (layout.isJdkContainer ? measureContents(object) : 0);
  }

  private long measureContents(Object container) {
    switch (container) {
      case String text -> {
        return HEADER_BYTES + Integer.BYTES + (long) text.length();
      }
      case Map<?, ?> map -> {
        map.keySet().forEach(this::addObject);
        map.values().forEach(this::addObject);
        return (long) ENTRY_BYTES * map.size();
      }
      case Collection<?> elements -> {
        elements.forEach(this::addObject);
        return (long) (elements instanceof Set ? ENTRY_BYTES : REFERENCE_BYTES) * elements.size();
      }
      case Optional<?> optional -> optional.ifPresent(this::addObject);
      case AtomicReference<?> reference -> addObject(reference.get());
      default -> {}
    }
    return 0;
  }

  private Layout getLayout(Class<?> type) {
    return layouts.computeIfAbsent(type, RetainedHeap::createLayout);
  }

  private static Layout createLayout(Class<?> type) {
    int bytes = HEADER_BYTES;
    boolean isJdkContainer = false;
    List<Field> references = new ArrayList<>();
    for (Class<?> owner = type; owner != Object.class; owner = owner.getSuperclass()) {
      boolean isJdkClass = owner.getModule().isNamed();
      isJdkContainer |= isJdkClass && !Modifier.isAbstract(owner.getModifiers());
      for (Field field : owner.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          bytes += getValueBytes(field.getType());
          if (!isJdkClass && !field.getType().isPrimitive()) {
            field.setAccessible(true);
            references.add(field);
          }
        }
      }
    }
    boolean isExcluded =
        EXCLUDED_TYPES.stream().anyMatch(excluded -> excluded.isAssignableFrom(type))
            || EXCLUDED_NAME_PREFIXES.stream().anyMatch(type.getName()::startsWith);
    return new Layout(isExcluded, isJdkContainer, bytes, references);
  }

  private static int getValueBytes(Class<?> type) {
    return switch (type.getName()) {
      case "boolean", "byte" -> Byte.BYTES;
      case "char", "short" -> Short.BYTES;
      case "long", "double" -> Long.BYTES;
      default -> REFERENCE_BYTES;
    };
  }
}
