package com.rivanne.orchestration.faults;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.file.PathUtils;

/** Copies and damages the data directories of nodes that are stopped or paused. */
record DiskFaults(ClusterDirectory directory) {
  boolean hasBackup(NodeConfig node) {
    return Files.exists(getBackupDirectory(node));
  }

  void createBackup(NodeConfig node) throws IOException {
    FileUtils.deleteDirectory(getBackupDirectory(node).toFile());
    PathUtils.copyDirectory(directory.getDataDirectory(node.name()), getBackupDirectory(node));
  }

  /** Restores the backup. The replaced data becomes the backup for a later rollback. */
  void swapWithBackup(NodeConfig node) throws IOException {
    Path data = directory.getDataDirectory(node.name());
    Path replaced = Files.move(data, data.resolveSibling("replaced"));
    Files.move(getBackupDirectory(node), data);
    Files.move(replaced, getBackupDirectory(node));
  }

  /** Flips one bit in a file whose type is drawn first, and returns the bit's location. */
  String flipBit(NodeConfig node, Random random) throws IOException {
    Path data = directory.getDataDirectory(node.name());
    Map<String, List<File>> filesByExtension =
        FileUtils.listFiles(data.toFile(), null, true).stream()
            .filter(file -> file.length() > 0 && !file.getName().endsWith(".damaged"))
            .sorted()
            .collect(
                Collectors.groupingBy(
                    file -> FilenameUtils.getExtension(file.getName()),
                    TreeMap::new,
                    Collectors.toList()));
    List<File> files =
        List.copyOf(filesByExtension.values()).get(random.nextInt(filesByExtension.size()));
    File file = files.get(random.nextInt(files.size()));
    try (var content = new RandomAccessFile(file, "rw")) {
      long position = random.nextLong(content.length());
      content.seek(position);
      int flippedByte = content.read() ^ (1 << random.nextInt(Byte.SIZE));
      content.seek(position);
      content.write(flippedByte);
      return "byte " + position + " of " + data.relativize(file.toPath());
    }
  }

  private Path getBackupDirectory(NodeConfig node) {
    return directory.getNodeDirectory(node.name()).resolve("backup");
  }
}
