package com.rivanne.protocol;

import com.rivanne.codec.BitMixer;
import com.rivanne.protocol.ExtensionField.Role;

/**
 * Defines which requests under one firm, instrument and client order ID are retries of each other.
 * A retry may use another interface, so it may add or omit a cancel's side and the expected order
 * ID, and it may have another day and other metadata.
 */
public final class RequestTerms {
  private RequestTerms() {}

  /** Returns whether two requests with the same key are attempts of one request. */
  public static boolean hasSameTerms(OrderRequest first, OrderRequest second) {
    if (getRequiredAttributes(first) != getRequiredAttributes(second)
        || (first.hasOriginalId()
            && !first.getOriginalClientOrderId().equals(second.getOriginalClientOrderId()))
        || (first.hasTerms()
            && (first.getPrice() != second.getPrice()
                || first.getQuantity() != second.getQuantity()))) {
      return false;
    }
    boolean statesBothSides = first.getCancelSide() != null && second.getCancelSide() != null;
    return (!statesBothSides || first.getSide() == second.getSide())
        && ((!first.hasExtension() && !second.hasExtension()) || hasSameExtension(first, second));
  }

  /** Hashes the firm and the instrument of {@code request} with {@code id}. Snapshots hold this. */
  public static long hashKey(OrderRequest request, ClientOrderId id) {
    long firmAndInstrument =
        ((long) request.getFirm() << Integer.SIZE)
            | Integer.toUnsignedLong(request.getInstrumentId());
    return addField(BitMixer.mixBits(firmAndInstrument), id.getHash());
  }

  /**
   * Hashes the key and the terms. All attempts of one request have the same hash. Snapshots hold
   * this.
   */
  public static long hashTerms(OrderRequest request) {
    return hashTerms(request, getRequiredAttributes(request));
  }

  /**
   * As {@link #hashTerms(OrderRequest)}, but equal for the default time in force of every
   * interface. For a market order, that is day over FIX and IOC otherwise. Snapshots hold this.
   */
  public static long hashRebuiltTerms(OrderRequest request) {
    boolean isMarketIoc =
        request.getOrderType() == OrderType.MARKET && request.getTimeInForce() == TimeInForce.IOC;
    int ignoredBits = isMarketIoc ? OrderRequest.TIME_IN_FORCE_MASK : 0;
    return hashTerms(request, getRequiredAttributes(request) & ~ignoredBits);
  }

  private static long hashTerms(OrderRequest request, int attributes) {
    long hash = hashKey(request, request.getClientOrderId());
    hash = addField(hash, attributes);
    if (request.hasOriginalId()) {
      hash = addField(hash, request.getOriginalClientOrderId().getHash());
    }
    if (request.hasTerms()) {
      hash = addField(addField(hash, request.getPrice()), request.getQuantity());
    }
    for (int tag = 0; request.hasExtension() && tag < ExtensionField.COUNT; tag++) {
      long term = getExtensionTerm(request, tag);
      hash = term == 0 ? hash : addField(addField(hash, tag), term);
    }
    return hash;
  }

  /**
   * Returns, without the firm, the fields that {@link #hashTerms(OrderRequest)} hashes. Snapshots
   * hold this text.
   */
  public static String formatTerms(OrderRequest request) {
    StringBuilder text = new StringBuilder().append(request.getInstrumentId());
    text.append('\n').append(request.getAction().ordinal());
    text.append('\n').append(request.getClientOrderId());
    if (request.hasOriginalId()) {
      text.append('\n').append(request.getOriginalClientOrderId());
    }
    if (request.getAction() != Action.CANCEL) {
      text.append('\n').append(request.getAttributes()).append(' ').append(request.getOptions());
      text.append(' ').append(request.getPrice()).append(' ').append(request.getQuantity());
    }
    for (int tag = 0; tag < ExtensionField.COUNT; tag++) {
      if (getExtensionTerm(request, tag) != 0) {
        text.append(' ').append(tag).append('=').append(getExtensionTerm(request, tag));
      }
    }
    return text.toString();
  }

  private static int getRequiredAttributes(OrderRequest request) {
    return request.getAction() == Action.CANCEL
        ? Action.CANCEL.getCode()
        : request.getAttributes() | (request.getOptions() << Byte.SIZE);
  }

  private static long getExtensionTerm(OrderRequest request, int tag) {
    ExtensionField field = ExtensionField.fromTag(tag);
    return field.getRole() == Role.TERM ? request.getExtensionValue(field) : 0;
  }

  private static boolean hasSameExtension(OrderRequest first, OrderRequest second) {
    for (int tag = 0; tag < ExtensionField.COUNT; tag++) {
      ExtensionField field = ExtensionField.fromTag(tag);
      long firstValue = first.getExtensionValue(field);
      long secondValue = second.getExtensionValue(field);
      boolean isCompared =
          switch (field.getRole()) {
            case METADATA -> false;
            case ORDER_REFERENCE -> firstValue != 0 && secondValue != 0;
            case TERM -> true;
          };
      if (isCompared && firstValue != secondValue) {
        return false;
      }
    }
    return true;
  }

  private static long addField(long hash, long value) {
    return BitMixer.mixBits(hash + value);
  }
}
