# Decisions: market data

- [Market data without a book in the gateway](market-data.md)
