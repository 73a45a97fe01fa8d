"""The interactive shell, on a real terminal, and completions for the user's own shell."""

import re
import subprocess

from support import endless
from support.terminal import CTRL_C, Terminal

UP, TAB, CTRL_D = b"\x1b[A", b"\t", b"\x04"


def wait_for_prompt(terminal: Terminal, after: str, prompt: str = "firstlight>") -> None:
    terminal.wait_for(lambda screen: re.search(after, screen, re.DOTALL) and screen.endswith(prompt))


def test_ctrl_c_keeps_the_estimate_and_the_shell(cluster_on, endless_tables, tmp_path):
    cluster = cluster_on("embedded")
    cluster.end_jobs()
    cluster.add_tables(endless_tables)
    with Terminal(cluster.firstlight, "shell", cluster=cluster.urls, history=tmp_path / "history") as terminal:
        wait_for_prompt(terminal, "for help")
        for stops, keys in enumerate([f"{endless.SQL};\r".encode(), UP + b"\r"]):
            terminal.press(keys)
            terminal.wait_for(lambda screen: "±" in screen.rsplit("firstlight>", 1)[-1])
            terminal.press(CTRL_C)
            wait_for_prompt(terminal, "(?i)" + ".*".join(["stopped"] * (stops + 1)))
            assert "±" in terminal.text.split("firstlight>")[-2]
            assert not cluster.running_jobs()
        terminal.press(b"SELECT nope FROM endless;\r")
        wait_for_prompt(terminal, "error:.*nope")
        terminal.press(b"\\until 10%\r")
        wait_for_prompt(terminal, "", "firstlight ±10%>")
        terminal.press(f"{endless.SQL};\r".encode())
        wait_for_prompt(terminal, "(?i)±10%.*stopped", "firstlight ±10%>")
        terminal.press(CTRL_D)
        assert terminal.finish() == 0


def test_names_are_completed_and_history_outlives_the_shell(firstlight, endless_tables, tmp_path):
    options = {"table": f"endless={endless_tables['endless'].path}", "history": tmp_path / "history"}
    with Terminal(firstlight, "shell", **options) as terminal:
        wait_for_prompt(terminal, "for help")
        terminal.press(b"SEL" + TAB + b" max(la" + TAB + b") || ';' AS last\rFROM en" + TAB + b";\r")
        wait_for_prompt(terminal, r"SELECT max\(lane\).*\nFROM endless;.*water;")
        terminal.press(b"\\q\r")
        assert terminal.finish() == 0
    with Terminal(firstlight, "shell", **options) as terminal:
        wait_for_prompt(terminal, "for help")
        terminal.press(UP + b"\r")
        wait_for_prompt(terminal, "water;")
        terminal.press(b"\\d endless\r")
        wait_for_prompt(terminal, "kg +DOUBLE")


def test_a_script_stops_at_its_first_error(firstlight):
    script = "\\format csv\nSELECT 'a''b;' AS x; SELECT\n2 AS y;\nSELECT nope;\nSELECT 3;\n"
    options = {"env": firstlight.environment(), "capture_output": True, "text": True}
    done = subprocess.run(firstlight.command("shell"), input=script, **options)
    assert (done.returncode, done.stdout.split()) == (1, ["x", "a'b;", "y", "2"])
    done = subprocess.run(firstlight.command("shell"), input="\\format csv\nSELECT 4 AS z", **options)
    assert (done.returncode, done.stdout.split()) == (0, ["z", "4"])


def test_bash_completes_commands_and_options(firstlight):
    def completed(*words: str) -> list[str]:
        call = f"COMP_WORDS=(firstlight {' '.join(words)}); COMP_CWORD={len(words)}; _firstlight firstlight {words[-1]}"
        script = f'{firstlight.run("completions", "bash")}\n{call}; echo "${{COMPREPLY[@]}}"'
        return subprocess.run(["bash"], input=script, capture_output=True, text=True).stdout.split()

    assert completed("she") == ["shell"]
    assert completed("sql", "--unt") == ["--until-error"]
    assert all("until-error" in firstlight.run("completions", shell) for shell in ("zsh", "fish"))
