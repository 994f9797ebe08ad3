package com.rivanne.protocol;

/**
 * A request's fields that plain orders lack, and that therefore travel in its optional extension. A
 * value of 0 means absent. The ordinal is the tag on the wire and on disk, so only append
 * constants.
 */
public enum ExtensionField {
  /** When the firm created the request, in microseconds by the firm's clock. */
  TRANSACT_TIME(Role.METADATA),
  /** The ID that the order behind the original client order ID must have. */
  EXPECTED_ORDER_ID(Role.ORDER_REFERENCE),
  /** Set if the request only asks for its first result, and must not execute. */
  RESOLVE_ONLY(Role.METADATA),
  /** What the code of the time in force exceeds its two attribute bits by. */
  TIME_IN_FORCE_EXCESS(Role.TERM),
  /** Identifies a session that confirms results, as a FIX session does. Others cannot guess it. */
  SESSION_KEY(Role.METADATA),
  /** The request's position in that session. See {@link RequestNumbers}. */
  REQUEST_NUMBER(Role.METADATA),
  /** The sender had the results of all lower numbers of this one's range. */
  CONFIRMED_NUMBER(Role.METADATA),
  /** As {@link #CONFIRMED_NUMBER}, for an earlier range. */
  PREVIOUS_CONFIRMED_NUMBER(Role.METADATA),
  /** The session may lack its shard's reports through this sequence. */
  SKIPPED_SEQUENCE(Role.METADATA),
  /** The session has confirmed all of the firm's later reports of that shard through this one. */
  CONFIRMED_SEQUENCE(Role.METADATA);

  /** The number of words that {@link OrderRequest#storeExtension} writes. */
  public static final int COUNT = values().length;

  private static final ExtensionField[] BY_TAG = values();

  /** Which actions have a field, and how {@link RequestTerms} compares it. */
  enum Role {
    /** Of any action. A retry may have another value. */
    METADATA,
    /** Of a cancel or replace. A retry may add or omit it, because only some interfaces have it. */
    ORDER_REFERENCE,
    /** Of a new order or replace. A retry has the same value. */
    TERM
  }

  private final Role role;

  ExtensionField(Role role) {
    this.role = role;
  }

  /** Returns the constant for {@code tag}, or throws {@code MalformedDataException}. */
  public static ExtensionField fromTag(int tag) {
    return EnumCodes.getConstant(BY_TAG, tag);
  }

  boolean appliesTo(OrderRequest request) {
    return switch (role) {
      case METADATA -> true;
      case ORDER_REFERENCE -> request.hasOriginalId();
      case TERM -> request.hasTerms();
    };
  }

  Role getRole() {
    return role;
  }
}
