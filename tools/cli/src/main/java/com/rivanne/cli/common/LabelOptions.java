package com.rivanne.cli.common;

import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.FailureDomains;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.console.InputException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that gives a node its zone and rack. A null field is an option that was not given. */
public final class LabelOptions {
  @Option(names = "--zone", paramLabel = "ZONE", description = "The node's zone.")
  @Nullable String zone;

  @Option(names = "--rack", paramLabel = "RACK", description = "Its rack within that zone.")
  @Nullable String rack;

  @Option(names = "--new-zone", description = "Confirm that no node has --zone yet.")
  boolean isNewZone;

  public boolean hasZone() {
    return zone != null;
  }

  public boolean hasRack() {
    return rack != null;
  }

  /**
   * Returns {@code addresses} with the given labels. Another zone does not inherit the rack. A
   * misspelled zone would count as an independent one, so an unknown zone needs a confirmation. In
   * a cluster with only racks, {@code --zone} alone names the rack, as it did in release 0.3.0.
   */
  public NodeAddresses applyTo(NodeAddresses addresses, Deployment deployment) {
    if (zone != null && rack == null && !isNewZone && hasOnlyRacks(deployment)) {
      return addresses.withLabels(null, FailureDomains.parseLabel(zone));
    }
    String newZone = zone == null ? addresses.zone() : FailureDomains.parseLabel(zone);
    List<String> knownZones = deployment.listZones();
    if (zone != null && !isNewZone && !knownZones.isEmpty() && !knownZones.contains(newZone)) {
      throw new InputException(
          "no node is in zone '%s'; the zones are %s; pass --new-zone to create it"
              .formatted(newZone, String.join(", ", knownZones)));
    }
    String keptRack = Objects.equals(newZone, addresses.zone()) ? addresses.rack() : null;
    return addresses.withLabels(newZone, rack == null ? keptRack : FailureDomains.parseLabel(rack));
  }

  private static boolean hasOnlyRacks(Deployment deployment) {
    return deployment.listZones().isEmpty()
        && deployment.addresses().stream().anyMatch(addresses -> addresses.rack() != null);
  }
}
