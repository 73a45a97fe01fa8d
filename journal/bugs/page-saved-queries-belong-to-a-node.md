# The page's saved queries are missing at another node's address

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** none yet

**How it showed.** The link that Share gives had none of them, and nothing said why.

**Cause.** The browser keeps them by origin. (By reading.)

**Tried.** Nothing yet.
