# Decisions: structure of the code

- [The code against the specifications of what it relies on](dependency-assumptions.md)
- [Design review](design-review.md)
- [Five directories and a shorter manual](repository-layout.md)
