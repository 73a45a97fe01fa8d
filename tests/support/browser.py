"""The web page in Debian's Chromium, used as a person would use it."""

import csv
import shutil
from collections.abc import Iterator
from contextlib import contextmanager

from playwright.sync_api import Browser, Locator, expect, sync_playwright

from support.api import Api
from support.processes import TIMEOUT_S

expect.set_options(timeout=TIMEOUT_S * 1000)

# Notes every state that the answer's card is ever in, however briefly.
RECORDER = """
window.shown = [];
new MutationObserver(() => {
    const meter = document.querySelector("[aria-label=Coverage]");
    if (meter) shown.push({
        coverage: Number(meter.ariaValueNow),
        word: document.querySelector(".badge.large").textContent,
        cells: [...document.querySelectorAll("[aria-rowindex='2'] td")].map((cell) => cell.textContent),
    });
}).observe(document, {subtree: true, childList: true, attributes: true, characterData: true});
"""


@contextmanager
def running_chromium() -> Iterator[Browser]:
    path = shutil.which("chromium")
    assert path, "there is no Chromium: run `make test-tools`"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


class Tab:
    """A tab with storage of its own. It notes uncaught errors, breaches of the security policy, and every request."""

    def __init__(self, browser: Browser, **options):
        self.context = browser.new_context(**{"viewport": {"width": 1280, "height": 900}} | options)
        self.context.set_default_timeout(TIMEOUT_S * 1000)
        self.page = self.context.new_page()
        self.page.add_init_script(RECORDER)
        self.complaints: list[str] = []
        self.requested: list[str] = []
        self.page.on("pageerror", lambda error: self.complaints.append(str(error)))
        self.page.on("console", lambda message: self._on_console(message.type, message.text))
        self.page.on("request", lambda request: self.requested.append(request.url))

    def _on_console(self, kind: str, text: str) -> None:
        # The browser itself reports each request that was refused, or that a dead node dropped.
        if kind == "error" and not text.startswith("Failed to load resource"):
            self.complaints.append(text)

    def sign_in(self, api: Api, address: str | None = None) -> None:
        self.page.goto(address or api.url)
        self.page.get_by_label("Token").fill(api.token)
        self.page.keyboard.press("Enter")

    @property
    def editor(self) -> Locator:
        return self.page.get_by_role("textbox", name="SQL")

    def run(self, sql: str) -> None:
        self.editor.press("Control+a")
        self.page.keyboard.insert_text(sql)
        self.page.keyboard.press("Control+Enter")

    def press(self, name: str) -> None:
        self.page.get_by_role("button", name=name).or_(
            self.page.get_by_role("link", name=name, exact=True)
        ).first.click()

    def upload(self, name: str, content: bytes) -> None:
        self.page.locator("input[type=file]").set_input_files({"name": name, "mimeType": "text/csv", "buffer": content})

    def wait_for(self, text) -> None:
        expect(self.page.get_by_text(text).first).to_be_visible()

    def wait_until_exact(self) -> None:
        expect(self.page.locator(".badge.large")).to_have_text("Exact")

    @property
    def job(self) -> str:
        """The job whose card is shown."""
        return self.page.locator(".job .tabs code").inner_text()

    @property
    def coverage(self) -> float:
        return float(self.page.get_by_role("progressbar", name="Coverage").get_attribute("aria-valuenow"))

    @property
    def shown(self) -> list[dict]:
        return self.page.evaluate("shown")

    def row(self, place: int) -> Locator:
        """The cells of a row of the answer, counting from 0."""
        return self.page.locator(f"[aria-rowindex='{place + 2}'] td")

    def stat(self, name: str) -> Locator:
        return self.page.locator(f"dt:text-is('{name}') + dd")

    def download(self) -> tuple[str, list[dict[str, str]]]:
        """The name and the records of the CSV file."""
        with self.page.expect_download() as download:
            self.press("Download CSV")
        with open(download.value.path(), newline="") as file:
            return download.value.suggested_filename, list(csv.DictReader(file))
