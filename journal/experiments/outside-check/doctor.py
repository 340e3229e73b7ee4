"""Plants one fault at a time in a copy of a record of load.py, to show that check.py notices: doctor.py FOLDER"""
import json, shutil, sys, tempfile
from pathlib import Path

from check import Record

source = Path(sys.argv[1])
def first(events, **fields): return next(e for e in events if fields.items() <= e.items())
def listed(folder, events, harm, is_stopped=False):
    file = folder / first(events, op="list", who="gw", status=200)["file"]
    rows = json.loads(file.read_text())
    for row in [row for row in rows if (row["grant"]["state"] == "stopped") == is_stopped][:50]: harm(row)
    file.write_text(json.dumps(rows))
def after_a_change(events, what):
    ok = next(e for e in events if e["op"] == "answer" and (e["what"], e["status"]) == (what, 200) and e["grant"]["state"] == "active" and e["grant"]["kbps"] < 2000)
    return ok["grant"]
HARMS = {
    "a lost cap": lambda f, e: listed(f, e, lambda row: row.update(cap=123456)),
    "a lost revision": lambda f, e: listed(f, e, lambda row: row["stream"].update(ladder=[[1, 1]])),
    "a lost start": lambda f, e: listed(f, e, lambda row: row["grant"].update(state="stopped")),
    "a lost stop": lambda f, e: listed(f, e, lambda row: row["grant"].update(state="active"), True),
    "a rate off the new ladder": lambda f, e: after_a_change(e, "revise").update(kbps=499),
    "a version that falls": lambda f, e: [each for each in e if each["op"] == "grant" and each["why"] == "restarted" and each["sub"] != "library"][0].update(v=[1, 1]),
    "an overload": lambda f, e: first(e, op="mesh")["links"][0].__setitem__(3, 1),
}
for name, harm in HARMS.items():
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(source, folder := Path(copy) / "run")
        events = list(map(json.loads, (folder / "record.jsonl").open()))
        harm(folder, events); (folder / "record.jsonl").write_text("".join(json.dumps(e) + "\n" for e in events))
        print(f"{name}: {list(Record(folder).broken) or 'NOT NOTICED'}", flush=True)
