package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TomlTable;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The content of {@code restore.toml}, which ties a cluster directory to one restore.
 *
 * <p>Each run of {@code rivanne restore} draws a directory ID. That of the directory with the first
 * ledger node is the restore ID. Every other directory has a negative, provisional restore ID until
 * that node admits it, which it does for only one directory of each node.
 *
 * @param nodeNames the matching and ledger nodes that were restored in this directory
 * @param members each admitted node's directory ID; empty unless the first ledger node is here
 * @param marksData whether every data directory has the marker of {@link RestoreGuard}, which
 *     restores before release 0.5.0 did not write
 */
public record RestoreRecord(
    long restoreId,
    long backupId,
    List<String> nodeNames,
    Map<String, Long> members,
    boolean marksData) {
  private static final int VERSION = 1;

  /** Creates the record of a new directory, in which {@code nodes} are restored. */
  public static RestoreRecord createForNodes(
      long backupId, ClusterConfig config, List<NodeConfig> nodes) {
    long directoryId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    List<String> names =
        nodes.stream().filter(node -> node.role() != Role.GATEWAY).map(NodeConfig::name).toList();
    return nodes.contains(getCoordinator(config))
        ? new RestoreRecord(directoryId, backupId, names, Map.of(), true)
            .withMembers(names, directoryId)
        : new RestoreRecord(-directoryId, backupId, names, Map.of(), true);
  }

  /** Returns the node that admits directories to a restore. */
  public static NodeConfig getCoordinator(ClusterConfig config) {
    return config.getNodes(Role.LEDGER).getFirst();
  }

  public static boolean isProvisional(long restoreId) {
    return restoreId < 0;
  }

  /** Returns 0 if the directory has no record. */
  public static long readRestoreId(ClusterDirectory directory) throws IOException {
    return readFile(directory).map(RestoreRecord::restoreId).orElse(0L);
  }

  public static Optional<RestoreRecord> readFile(ClusterDirectory directory) throws IOException {
    if (!FileStatus.exists(directory.getRestoreFile())) {
      return Optional.empty();
    }
    TomlTable root = TomlTable.readFile(directory.getRestoreFile(), VERSION);
    root.allowKeys("version", "restore_id", "backup_id", "nodes", "members", "marks_data");
    Map<String, Long> members = new TreeMap<>();
    for (TomlTable member : root.getTables("members")) {
      members.put(
          member.parseString("node", ClusterDirectory::checkName),
          member.parseString("directory_id", HexFormat::fromHexDigitsToLong));
    }
    return Optional.of(
        new RestoreRecord(
            root.parseString("restore_id", HexFormat::fromHexDigitsToLong),
            root.parseString("backup_id", HexFormat::fromHexDigitsToLong),
            root.getStrings("nodes"),
            members,
            root.hasKey("marks_data") && root.getBoolean("marks_data")));
  }

  public void writeFile(ClusterDirectory directory) throws IOException {
    DurableFiles.writeFile(
        directory.getRestoreFile(),
        """
        # Identifies the restore of this directory; see docs/operators/recovery.md. Do not edit it.
        version = %s
        restore_id = "%016x"
        backup_id = "%016x"
        marks_data = %s
        nodes = [%s]
        members = [
        %s]
        """
            .formatted(
                VERSION,
                restoreId,
                backupId,
                marksData,
                nodeNames.stream().map(name -> '"' + name + '"').collect(Collectors.joining(", ")),
                members.entrySet().stream()
                    .map(
                        member ->
                            "  { node = \"%s\", directory_id = \"%016x\" },\n"
                                .formatted(member.getKey(), member.getValue()))
                    .collect(Collectors.joining())));
  }

  /** Returns the record of a directory that runs no node, which any number of copies may have. */
  public RestoreRecord withoutNodes() {
    return new RestoreRecord(restoreId, backupId, List.of(), Map.of(), marksData);
  }

  public RestoreRecord withRestoreId(long id) {
    return new RestoreRecord(id, backupId, nodeNames, members, marksData);
  }

  /** Throws {@link InputException} if one of {@code names} is a member with another directory. */
  public RestoreRecord withMembers(List<String> names, long directoryId) {
    Map<String, Long> extended = new TreeMap<>(members);
    for (String name : names) {
      if (extended.computeIfAbsent(name, _ -> directoryId) != directoryId) {
        throw new InputException(
            name
                + " has already joined its restore from another directory; restore all machines again, or start the node from a copy of a running node's cluster directory without nodes/");
      }
    }
    return new RestoreRecord(restoreId, backupId, nodeNames, extended, marksData);
  }
}
