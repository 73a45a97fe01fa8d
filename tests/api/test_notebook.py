"""Notebooks, in a real kernel: the example, and a cell that updates live."""

import re
from pathlib import Path

import nbformat
from jupyter_client.manager import start_new_kernel
from nbclient import NotebookClient

from support import endless
from support.binary import WITH_PACKAGE
from support.processes import TIMEOUT_S

EXAMPLE = Path(__file__).resolve().parents[2] / "examples" / "notebook" / "flights.ipynb"


def test_the_example_runs_and_ends_each_live_cell_with_an_exact_answer(firstlight):
    notebook = nbformat.read(EXAMPLE, as_version=4)
    NotebookClient(notebook).execute(env=firstlight.environment() | WITH_PACKAGE)
    shown = {
        cell.id: [out.get("text") or out.data["text/plain"] for out in cell.get("outputs", [])]
        for cell in notebook.cells
    }
    (by_carrier,), (contagion,), (windows,) = shown["by-carrier"], shown["contagion"], shown["windows"]
    assert re.match(r"EXACT.*\n.*\n.*\nUnited Air Lines Inc\. +58665 ", by_carrier)
    assert contagion.startswith("EXACT")
    assert "".join(shown["against-pandas"]) == "True"
    assert windows.count("\n") == 6


def test_a_cell_updates_in_place_and_an_interrupt_leaves_its_last_estimate(firstlight, endless_tables):
    kernel, client = start_new_kernel(env=firstlight.environment() | WITH_PACKAGE, startup_timeout=TIMEOUT_S)
    try:
        client.execute(f"""if True:
            import firstlight
            db = firstlight.connect()
            db.add_table("endless", {str(endless_tables["endless"].path)!r}, sample="off")""")
        client.execute(f"db.sql({endless.SQL!r}, every='100ms')")
        outputs, interrupted = [], False
        while (message := client.get_iopub_msg(timeout=TIMEOUT_S))["msg_type"] != "error":
            if message["msg_type"].endswith("display_data"):
                outputs.append(message)
                if not interrupted and len(outputs) > 3 and "95% interval" in message["content"]["data"]["text/html"]:
                    kernel.interrupt_kernel()
                    interrupted = True
    finally:
        client.stop_channels()
        kernel.shutdown_kernel(now=True)

    assert message["content"]["ename"] == "KeyboardInterrupt"
    assert [output["msg_type"] for output in outputs] == ["display_data"] + ["update_display_data"] * len(outputs[1:])
    assert len({output["content"]["transient"]["display_id"] for output in outputs}) == 1
    pages = [output["content"]["data"]["text/html"] for output in outputs[1:]]
    assert "stopped with" in pages[-1]
    for page in pages:
        assert "ESTIMATE" in page
        assert "EXACT" not in page
        assert all(cell in endless.LANES or " ± " in cell for cell in re.findall(r"<td[^>]*>([^<]*)", page))
