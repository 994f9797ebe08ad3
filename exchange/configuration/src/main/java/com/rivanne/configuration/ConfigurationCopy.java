package com.rivanne.configuration;

import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Copies what a cluster directory holds besides its nodes' data. */
public final class ConfigurationCopy {
  private ConfigurationCopy() {}

  /** Returns the configuration and credential files by relative path. Follows symbolic links. */
  public static Map<String, byte[]> readFiles(ClusterDirectory source) throws IOException {
    List<Path> files = new ArrayList<>(List.of(source.getConfigFile(), source.getInstrumentFile()));
    try {
      for (Path entry : FileStatus.listEntries(source.getCredentialDirectory())) {
        try (Stream<Path> paths = Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
          paths.filter(FileStatus::isRegularFile).forEach(files::add);
        }
      }
    } catch (UncheckedIOException exception) {
      throw new IOException(
          "cannot list " + source.getCredentialDirectory() + ": " + exception.getMessage(),
          exception);
    }
    Map<String, byte[]> contents = new TreeMap<>();
    for (Path file : files) {
      contents.put(source.root().relativize(file).toString(), Files.readAllBytes(file));
    }
    return contents;
  }

  /**
   * Writes the credentials among {@code contents}, and then {@code deployment} as the
   * configuration.
   */
  public static void writeFiles(
      Map<String, byte[]> contents,
      ClusterDirectory target,
      Deployment deployment,
      OptionalInt initialInstrumentCount)
      throws IOException {
    for (var content : contents.entrySet()) {
      Path file = target.root().resolve(content.getKey());
      if (file.startsWith(target.getCredentialDirectory())) {
        DurableFiles.writePrivateFile(file, content.getValue());
      }
    }
    ClusterFileWriter.writeDeployment(target, deployment, initialInstrumentCount);
  }
}
