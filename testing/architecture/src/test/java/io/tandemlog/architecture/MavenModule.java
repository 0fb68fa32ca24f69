package io.tandemlog.architecture;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.w3c.dom.Document;
import org.w3c.dom.Node;

/**
 * A module as its POM declares it.
 *
 * @param mainDependencies the project's artifacts outside the test scope, as {@code
 *     ARTIFACT_ID[:TYPE]}
 */
record MavenModule(String artifactId, List<String> mainDependencies) {
  private static final String MAIN_DEPENDENCIES =
      "//dependency[groupId='io.tandemlog' and not(scope='test')]";

  /** Reads the modules in {@code directories}, which are relative to the project's root. */
  static List<MavenModule> readModules(String... directories) throws Exception {
    List<MavenModule> modules = new ArrayList<>();
    for (String directory : directories) {
      try (Stream<Path> entries = Files.list(Path.of("../..", directory))) {
        for (Path pomFile :
            entries.map(entry -> entry.resolve("pom.xml")).filter(Files::exists).toList()) {
          modules.add(readModule(pomFile));
        }
      }
    }
    return modules;
  }

  private static MavenModule readModule(Path pomFile) throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(pomFile.toFile());
    XPath xpath = XPathFactory.newInstance().newXPath();
    List<String> dependencies = new ArrayList<>();
    for (Node dependency : xpath.evaluateExpression(MAIN_DEPENDENCIES, pom, XPathNodes.class)) {
      String type = xpath.evaluate("type", dependency);
      dependencies.add(
          xpath.evaluate("artifactId", dependency) + (type.isEmpty() ? "" : ":" + type));
    }
    return new MavenModule(xpath.evaluate("/project/artifactId", pom), dependencies);
  }
}
