package com.rivanne.simulation;

import com.rivanne.client.BookBuilder;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.simulation.check.MarketDataChecker;
import com.rivanne.simulation.history.Report;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Clients that follow market data through the faults of a run, and add instruments at random. */
final class MarketReaders {
  private static final int READER_COUNT = 3;

  private final RunContext run;
  private final Choices choices;
  private final MarketDataChecker checker = new MarketDataChecker();
  private final List<Client> clients;

  MarketReaders(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    choices = run.createChoices();
    clients = Stream.generate(() -> new Client(cluster)).limit(READER_COUNT).toList();
  }

  /**
   * Returns whether every reader's books hold exactly the orders that {@code reports} leave, and
   * every reader has the busts.
   */
  boolean areBooksCurrent(List<Report> reports) {
    return clients.stream().allMatch(client -> client.session.isLoggedOn())
        && checker.areBooksCurrent(reports, clients.getFirst().getReferenceData())
        && checker.haveReceivedBusts(
            run.history().getBusts().getConfirmedBusts(), clients.getFirst().getReferenceData());
  }

  boolean haveReceivedTrades(List<Report> reports, IntFunction<String> symbols) {
    return checker.haveReceivedTrades(reports, symbols);
  }

  void allowArchiving(List<Report> archivedReports, IntFunction<String> symbols) {
    checker.allowArchiving(archivedReports, symbols);
  }

  void checkTrades(List<Report> reports) {
    checker.checkTrades(reports, clients.getFirst().getReferenceData());
    checker.checkBusts(
        run.history().getBusts().getConfirmedBusts(), clients.getFirst().getReferenceData());
    if (checker.getIndicationCount() > 0) {
      run.coverage().addCount("indicative prices", checker.getIndicationCount());
    }
    checker.checkIndications(reports, clients.getFirst().getReferenceData());
    clients.forEach(
        client -> run.coverage().addCount("book snapshots", client.reader.getSnapshotCount()));
  }

  private final class Client implements SessionListener {
    private final MarketDataChecker.Reader reader = checker.addReader();
    private final BookBuilder books = new BookBuilder();
    private final Set<Instrument> instruments = new LinkedHashSet<>();
    private final ClientSession session;

    Client(SimulatedCluster cluster) {
      var options = ClientOptions.DEFAULT.withHeartbeatTimeout(choices.drawDuration(400, 2000));
      session =
          new SessionGroup(cluster.startClientHost().getEventLoop(0))
              .openSession(cluster.getClientPorts(), SimulatedCluster.TOKEN, options, this);
    }

    @Override
    public void onLogon(LogonAccepted logon) {
      addInstrument();
    }

    @Override
    public void onListingChange(LogonAccepted logon) {
      addInstrument();
    }

    @Override
    public void onFailure(SessionError error) {
      throw new AssertionError("a gateway refused a market data session: " + error);
    }

    @Override
    public void onMarketEvent(MarketEvent event) {
      run.coverage().countEvent("market events");
      books.applyEvent(event, getReferenceData().getSymbol(event.getInstrumentId()), reader);
    }

    private ReferenceData getReferenceData() {
      return session.getLogon().referenceData();
    }

    private void addInstrument() {
      List<Instrument> candidates = new ArrayList<>(getReferenceData().getInstruments());
      candidates.removeAll(instruments);
      if (!candidates.isEmpty()) {
        instruments.add(choices.pickOne(candidates));
        session.subscribeMarketData(instruments);
        run.schedule(choices.drawDuration(0.1, 1000), this::addInstrument);
      }
    }
  }
}
