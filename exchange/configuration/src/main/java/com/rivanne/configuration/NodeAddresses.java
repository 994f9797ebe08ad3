package com.rivanne.configuration;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ports of one node.
 *
 * @param clientPort null unless the node is a gateway
 * @param incarnation how often the node has been replaced
 * @param replacementId a random number that distinguishes replacements with equal incarnations, or
 *     0
 * @param zone null if the node has none, and then fails by itself
 * @param rack a failure domain within the zone, or null
 */
public record NodeAddresses(
    Port nodePort,
    @Nullable Port clientPort,
    Map<Listener, Port> listeners,
    int incarnation,
    int replacementId,
    @Nullable String zone,
    @Nullable String rack) {
  private static final Address UNRESOLVABLE = new Address("removed.invalid", 1);

  /** Stands in for a removed node. */
  public static final NodeAddresses REMOVED =
      new NodeAddresses(
          new Port(UNRESOLVABLE, UNRESOLVABLE), null, Map.of(), Integer.MAX_VALUE, null);

  public NodeAddresses {
    listeners = Map.copyOf(listeners);
  }

  public NodeAddresses(
      Port nodePort,
      @Nullable Port clientPort,
      Map<Listener, Port> listeners,
      int incarnation,
      @Nullable String zone) {
    this(nodePort, clientPort, listeners, incarnation, 0, zone, null);
  }

  /** The address that peers dial, and the one that the node binds, which differ behind a proxy. */
  public record Port(Address advertised, Address listen) {
    /** Without {@code listen}, the node binds the advertised address. */
    public static Port parse(String advertised, @Nullable String listen) {
      return new Port(
          Address.parse(advertised), Address.parse(Objects.requireNonNullElse(listen, advertised)));
    }
  }

  public NodeAddresses withNodePort(Port port) {
    return new NodeAddresses(port, clientPort, listeners, incarnation, replacementId, zone, rack);
  }

  public NodeAddresses withLabels(@Nullable String newZone, @Nullable String newRack) {
    return new NodeAddresses(
        nodePort, clientPort, listeners, incarnation, replacementId, newZone, newRack);
  }

  /** Returns whether {@code other} has the same zone and rack. */
  public boolean hasSameLabels(NodeAddresses other) {
    return Objects.equals(zone, other.zone) && Objects.equals(rack, other.rack);
  }

  /** Returns {@code incarnation} and {@code replacementId} as the one number that peers compare. */
  public long getUniqueIncarnation() {
    return ((long) incarnation << Integer.SIZE) | replacementId;
  }

  /** Returns the node port, the client port and the listeners' ports. */
  public List<Port> listPorts() {
    return Stream.of(
            Stream.of(nodePort), Stream.ofNullable(clientPort), listeners.values().stream())
        .flatMap(ports -> ports)
        .toList();
  }

  /**
   * Returns whether peers dial this machine for the node. A listen address shows less, since other
   * machines can have it too, such as one on loopback behind a proxy.
   */
  public boolean isAdvertisedLocally() {
    return nodePort.advertised().isLocal();
  }

  /** Returns whether the node binds the IP address and port that peers dial, so no other can. */
  boolean bindsAdvertisedAddress() {
    return nodePort.advertised().isLiteral() && !isProxied();
  }

  /** Returns whether peers dial another machine or port than the one that the node binds. */
  public boolean isProxied() {
    return !isAdvertisedLocally() || nodePort.advertised().port() != nodePort.listen().port();
  }

  /** Returns whether the node has an address of this machine that no other machine has. */
  public boolean isLocal() {
    return isAdvertisedLocally()
        || (!nodePort.listen().isLoopback() && nodePort.listen().isLocal());
  }

  /** Returns whether the node could run on this machine, as any that listens on loopback could. */
  public boolean mayBeLocal() {
    return nodePort.listen().isLocal() || isAdvertisedLocally();
  }
}
