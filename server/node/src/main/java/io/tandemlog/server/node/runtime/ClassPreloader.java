package io.tandemlog.server.node.runtime;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and verifies the classes of leaders and gateways in the background. A restarted node would
 * otherwise do that on a loop, while all commits of its first partition wait. See {@code
 * journal/decisions/leadership-handover.md}.
 */
public final class ClassPreloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);
  private static final Pattern ENTRY_PATTERN =
      Pattern.compile(
          "io/tandemlog/server/(gateway/.*|messages/.*|partition/((commit|publish|read|retention|timeline)/)?[^/]*)\\.class");

  private ClassPreloader() {}

  public static void startPreloading() {
    Thread.ofPlatform().name("tandem-preload").daemon().start(ClassPreloader::loadOwnJar);
  }

  /** Returns the classes. It initializes none, because two threads that did so could deadlock. */
  static List<Class<?>> loadClasses(File jarFile) throws IOException, ClassNotFoundException {
    List<Class<?>> classes = new ArrayList<>();
    try (JarFile jar = new JarFile(jarFile)) {
      for (String name :
          jar.stream().map(JarEntry::getName).filter(ENTRY_PATTERN.asMatchPredicate()).toList()) {
        String className = name.substring(0, name.lastIndexOf('.')).replace('/', '.');
        classes.add(Class.forName(className, false, ClassPreloader.class.getClassLoader()));
        // Reflection makes the JVM verify the class.
        var _ = classes.getLast().getDeclaredConstructors();
      }
    }
    return classes;
  }

  private static void loadOwnJar() {
    try {
      loadClasses(
          new File(
              ClassPreloader.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
    } catch (IOException
        | URISyntaxException
        | ClassNotFoundException
        | IllegalArgumentException e) {
      LOGGER.debug("Cannot preload classes, because the server does not run from a jar file", e);
    }
  }
}
