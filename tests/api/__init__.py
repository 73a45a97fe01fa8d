"""The client interfaces: the command, HTTP, PostgreSQL's protocol, Python and the web page."""
