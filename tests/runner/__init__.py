"""Plugins for pytest that decide where and when each test runs. None of them changes what a test checks."""
