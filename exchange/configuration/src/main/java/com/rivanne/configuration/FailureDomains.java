package com.rivanne.configuration;

import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.InputException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The rule of every {@code cluster.toml} that no group depends on one failure domain. */
public final class FailureDomains {
  private FailureDomains() {}

  /** Returns {@code text} in lower case, so that two spellings never count as two zones. */
  public static String parseLabel(String text) {
    if (!text.matches("[\\p{L}\\p{N} _./-]{1,128}")) {
      throw new InputException(
          "'" + text + "' must be 1 to 128 letters, digits, spaces, '.', '_', '-' or '/'");
    }
    return text.strip().toLowerCase(Locale.ROOT);
  }

  /** Describes the first group of which one domain has several replicas, and no minority. */
  static Optional<String> findSharedDomain(Deployment deployment) {
    return deployment.config().listGroupIds().stream()
        .flatMap(groupId -> findSharedDomain(deployment, groupId).stream())
        .findFirst();
  }

  private static Optional<String> findSharedDomain(Deployment deployment, int groupId) {
    List<Integer> nodeIds = deployment.config().getReplicaNodeIds(groupId);
    Map<String, List<String>> nodeNamesByDomain = new HashMap<>();
    for (int nodeId : nodeIds) {
      NodeConfig node = deployment.config().getNode(nodeId);
      String domain = deployment.getFailureDomain(node);
      List<String> names = nodeNamesByDomain.computeIfAbsent(domain, _ -> new ArrayList<>());
      names.add(node.name());
      if (names.size() > 1 && 2 * names.size() >= nodeIds.size()) {
        return Optional.of(
            "%s has %s replicas in zone '%s': %s"
                .formatted(
                    GroupNames.getDisplayName(groupId),
                    names.size() == 2 ? "two" : names.size(),
                    domain,
                    String.join(" and ", names)));
      }
    }
    return Optional.empty();
  }
}
