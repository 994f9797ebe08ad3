package com.rivanne.fix.message;

/** The user-defined fields that an initiator may send. The venue sends none. */
public final class CustomTags {
  /** Logon: restricts the session to one firm of its credential. Mass cancel: as Account. */
  public static final int FIRM = 7001;

  /** Logon: turns cancel-on-disconnect on, with this grace period in milliseconds. */
  public static final int CANCEL_ON_DISCONNECT_MS = 7002;

  /** Logon: where the reports start. */
  public static final int REPORT_START = 7003;

  /** New order or replace: a {@code SelfTradePrevention}. On a Logon, the session's default. */
  public static final int SELF_TRADE_PREVENTION = 7004;

  /** Order, cancel, replace or mass cancel: the number of its trading day. */
  public static final int TRADING_DAY = 7005;

  private CustomTags() {}
}
