package com.rivanne.deployment.planning;

import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.FailureDomains;
import com.rivanne.console.InputException;
import com.rivanne.console.input.CsvReader;
import com.rivanne.console.input.IgnoredColumns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Reads a CSV host list; docs/operators/deployment.md describes its columns. */
public final class HostFile {
  private static final String HOST = "host";
  private static final String ROLE = "role";
  private static final String CORES = "cores";
  private static final String ZONE = "zone";
  private static final String RACK = "rack";
  private static final String PORT = "port";
  private static final String CLIENT_HOST = "client_host";
  private static final int DEFAULT_PORT = 7000;
  private static final int MAX_PORT = 65_536 - HostEntry.PORT_COUNT;
  private static final int MAX_CORE_COUNT = 4096;
  private static final int MAX_ROW_COUNT = 4096;

  private final CsvReader csv;
  private final List<HostEntry> entries = new ArrayList<>();

  private HostFile(CsvReader csv) {
    this.csv = csv;
  }

  public static List<HostEntry> readEntries(Path file, IgnoredColumns ignoredColumns)
      throws IOException {
    try (CsvReader csv =
        CsvReader.open(
            file,
            List.of(HOST, ROLE, CORES),
            List.of(ZONE, RACK, PORT, CLIENT_HOST),
            ignoredColumns)) {
      HostFile reader = new HostFile(csv);
      while (csv.readRow()) {
        reader.addEntry();
      }
      return reader.entries;
    }
  }

  private void addEntry() {
    if (entries.size() == MAX_ROW_COUNT) {
      throw csv.createError(HOST, "exceeds the limit of " + MAX_ROW_COUNT + " nodes");
    }
    String host = readHost(HOST);
    String zone = readDomain(ZONE);
    String rack = readDomain(RACK);
    if (zone.isEmpty() && rack.isEmpty()) {
      throw csv.createError(HOST, "needs a value in the column zone or rack");
    }
    List<HostEntry> neighbors =
        entries.stream().filter(entry -> entry.address().host().equals(host)).toList();
    int port =
        csv.hasValue(PORT)
            ? readInt(PORT, MAX_PORT)
            : DEFAULT_PORT + neighbors.size() * HostEntry.PORT_COUNT;
    for (HostEntry neighbor : neighbors) {
      if (!neighbor.zone().equals(zone) || !neighbor.rack().equals(rack)) {
        throw csv.createError(HOST, "is in '" + neighbor.getRackPath() + "' in an earlier row");
      }
      if (Math.abs(neighbor.address().port() - port) < HostEntry.PORT_COUNT) {
        throw csv.createError(
            HOST, "has two nodes whose ports are less than " + HostEntry.PORT_COUNT + " apart");
      }
    }
    entries.add(
        new HostEntry(
            new Address(host, port),
            csv.getEnum(ROLE, Role.class),
            zone,
            rack,
            readInt(CORES, MAX_CORE_COUNT),
            csv.hasValue(CLIENT_HOST) ? readHost(CLIENT_HOST) : null));
  }

  private String readHost(String column) {
    String host = csv.getRequiredText(column).strip().toLowerCase(Locale.ROOT);
    boolean isBareIpv6 = host.matches("[^\\[]*:.*:.*");
    try {
      return Address.parse((isBareIpv6 ? "[" + host + "]" : host) + ":" + DEFAULT_PORT).host();
    } catch (InputException _) {
      throw csv.createError(column, "is not a host name or an IP address without a port");
    }
  }

  private String readDomain(String column) {
    try {
      return csv.hasValue(column) ? FailureDomains.parseLabel(csv.getText(column)) : "";
    } catch (InputException _) {
      throw csv.createError(column, "may have only letters, digits, spaces, '.', '_', '-' and '/'");
    }
  }

  private int readInt(String column, int max) {
    double value = csv.getCount(column).doubleValue();
    if (value < 1 || value > max || value != Math.rint(value)) {
      throw csv.createError(column, "is not a whole number from 1 to " + max);
    }
    return (int) value;
  }
}
