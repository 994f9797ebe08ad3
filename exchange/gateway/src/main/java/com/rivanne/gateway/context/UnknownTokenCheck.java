package com.rivanne.gateway.context;

import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides whether a token that the gateway's copy of the credentials lacks is invalid. The copy may
 * predate the token, and a client never retries an invalid one. So that takes a revocation, or a
 * read of the ledger that began after the token arrived. Owned by the caller's event loop.
 */
public final class UnknownTokenCheck {
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_POLL_COUNT = 200;

  /** Why the token is refused. */
  public enum Verdict {
    INVALID("the token is not valid for this cluster"),
    UNCONFIRMED("this gateway's copy of the credentials may be older than the token; try again");

    private final String message;

    Verdict(String message) {
      this.message = message;
    }

    public String getMessage() {
      return message;
    }
  }

  private final EventLoop loop;
  private final Authenticator authenticator;
  private final String token;
  private final BooleanSupplier isCancelled;
  private final Consumer<Verdict> callback;
  private final long readNumber;
  private int pollCount;

  private UnknownTokenCheck(
      EventLoop loop,
      Authenticator authenticator,
      String token,
      BooleanSupplier isCancelled,
      Consumer<Verdict> callback) {
    this.loop = loop;
    this.authenticator = authenticator;
    this.token = token;
    this.isCancelled = isCancelled;
    this.callback = callback;
    readNumber = authenticator.requestRead();
  }

  /** Calls {@code callback} once, within about 2 s, and early if {@code isCancelled} holds. */
  public static void startCheck(
      EventLoop loop,
      Authenticator authenticator,
      String token,
      BooleanSupplier isCancelled,
      Consumer<Verdict> callback) {
    if (authenticator.isRevoked(token)) {
      callback.accept(Verdict.INVALID);
    } else {
      new UnknownTokenCheck(loop, authenticator, token, isCancelled, callback).pollRead();
    }
  }

  private void pollRead() {
    if (authenticator.isReadApplied(readNumber)) {
      // A closed venue's table may still change in a recovery.
      boolean isInvalid =
          authenticator.findCredential(token) == null && authenticator.findRefusal() == null;
      callback.accept(isInvalid ? Verdict.INVALID : Verdict.UNCONFIRMED);
    } else if (authenticator.isLedgerUnreachable()
        || isCancelled.getAsBoolean()
        || ++pollCount > MAX_POLL_COUNT) {
      callback.accept(Verdict.UNCONFIRMED);
    } else {
      loop.schedule(POLL_INTERVAL_NS, this::pollRead);
    }
  }
}
