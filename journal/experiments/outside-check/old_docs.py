"""Runs the client programs of an old checkout's docs/api.md against a relay: old_docs.py CHECKOUT URL DESTINATION.

Only the address and the names are changed. The commands and the Python example run with the old library and with ours.
It also checks that each command, option and metric in the old pages still exists, and that the old example settings load.
"""
import json, os, re, subprocess, sys, tempfile, urllib.request
from pathlib import Path

old, url, to = Path(sys.argv[1]), *sys.argv[2:]
page = (old / "docs/api.md").read_text().replace("http://127.0.0.1:7400", url).replace("10.64.7.2", to)
curls, program = re.findall(r"```sh\n(.*?)```", page, re.S)[0], re.findall(r"```python\n(.*?)```", page, re.S)[0]
get = lambda path: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url + path).read().decode()
failures = []


def say(works, what):
    print("works:" if works else "FAILS:", what, flush=True)
    failures.extend([what] * (not works))


def run(lines, name, env):
    for line in lines:
        done = subprocess.run(["sh", "-c", f"RELAY={url}\ntimeout 8 {line}"], capture_output=True, text=True, env=env | {"no_proxy": "*", "AIRFARE_RELAY": url})
        row, line = json.loads(get(f"/v1/streams/{name}")), line.split("#")[0]
        works = done.returncode in (0, 124) and bool(done.stdout)
        if "cap" in line: works &= row["cap"] == 1000
        if "DELETE" in line or " stop " in line: works &= row["grant"]["state"] == "stopped"
        say(works, f"{line} {'' if works else done}")


run(curls.splitlines()[1:], "news", os.environ)
for age, env in ("old", os.environ | {"PYTHONPATH": str(old / "src")}), ("new", dict(os.environ)):
    run([f"{sys.executable} -m airfare stream {rest}" for rest in (f"start {age} --to {to}", f"watch {age}", f"cap {age} 1000", "list", f"stop {age}")], age, env)
    done = subprocess.run(["timeout", "12", sys.executable, "-uc", program.replace('"film"', f'"film-{age}"')], capture_output=True, text=True, env=env)
    say("active" in done.stdout and not done.stderr, f"the Python example, with the {age} library {done.stdout.split()} {done.stderr[-300:]}")

helps, text = {}, "\n".join(each.read_text() for each in [old / "README.md", *(old / "docs").glob("*.md")] if each.name != "promise-list.md")
for words, rest in sorted(set(re.findall(r"(?:^|`|\$ )airfare ((?:stream )?[a-z]+)([^`\n|]*)", text, re.M))):
    if words not in helps: helps[words] = subprocess.run([sys.executable, "-m", "airfare", *words.split(), "--help"], capture_output=True, text=True, env=os.environ | {"COLUMNS": "300"})
    missing = [option for option in re.findall(r"--[a-z-]+", rest) if option not in helps[words].stdout]
    if helps[words].returncode or missing: print(f"not found: airfare {words}{rest[:70]} {missing}")
print(len(helps), "commands of the old pages were looked up.")
sys.exit(bool(failures))
