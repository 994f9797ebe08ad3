package com.rivanne.server;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Initializes the classes of the order path before they are needed. The compiler cannot compile a
 * branch that uses a missing class, so the first lookup or failover would discard compiled code,
 * and read jars on an event loop; see journal/decisions/performance/deoptimization.md.
 */
final class ClassPreloader {
  private static final String CLASS_SUFFIX = ".class";
  private static final Pattern ORDER_PATH_ENTRY =
      Pattern.compile(
          "com/rivanne/(cluster|codec|gateway|history|matching|node|protocol|raft|replication"
              + "|replicationapi|settlement|storage|transport)/[\\w/$]+\\.class");

  private ClassPreloader() {}

  /** Returns the names of the classes, which it finds in the project's jars. */
  static List<String> preloadClasses(String classPath) {
    List<String> classNames =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(classPath)
            .map(File::new)
            .filter(file -> file.getName().matches("rivanne-.*\\.jar"))
            .flatMap(jar -> listClassNames(jar).stream())
            .toList();
    for (String className : classNames) {
      try {
        Class.forName(className);
      } catch (ClassNotFoundException e) {
        throw new LinkageError("cannot load " + className, e);
      }
    }
    return classNames;
  }

  private static List<String> listClassNames(File jar) {
    try (var archive = new ZipFile(jar)) {
      return archive.stream()
          .map(ZipEntry::getName)
          .filter(ORDER_PATH_ENTRY.asMatchPredicate())
          .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()).replace('/', '.'))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
