#!/bin/bash
# Installs a checkout's commit from a wheel and from a git URL, outside it, and uses each: install.sh CHECKOUT FOLDER
set -u
checkout=$1; mkdir -p "$2"; cd "$2"; unset PYTHONPATH; failed=0
try() { if "${@:2}" > last.log 2>&1; then echo "works: $1"; else echo "FAILS: $1"; tail -n 15 last.log; failed=1; fi; }
pip="-m pip --quiet --disable-pip-version-check"
git clone -q "$checkout" source && git -C source checkout -q "$(git -C "$checkout" rev-parse HEAD)"
for name in bare wheel git; do python3 -m venv $name; done
try "building the wheel" bare/bin/python $pip wheel --no-deps ./source -w dist
try "the wheel has every file of src" diff <(git -C source ls-files src | cut -c5- | sort) <(python3 -m zipfile -l dist/*.whl | awk 'NR > 1 && !/dist-info/ {print $1}' | sort)
rm -rf source
try "installing the wheel with no extra" bare/bin/python $pip install dist/*.whl
try "installing the wheel with all extras" wheel/bin/python $pip install "$(echo dist/*.whl)[lab,radios,video]"
try "installing the git URL" git/bin/python $pip install "airfare[lab] @ git+file://localhost$checkout@$(git -C "$checkout" rev-parse HEAD)"

relays() { # Two relays by hand, and the first stream of docs/api.md.
    set -e; ip link set lo up; rm -rf pair; mkdir -p pair/{a,b}; cd pair; export no_proxy='*'; ../$1/bin/airfare keygen mesh.key
    for each in a:7400:b:7402 b:7402:a:7400; do IFS=: read -r me port peer its <<< $each
        printf 'name="%s"\nkey_file="mesh.key"\ndata_dir="%s"\n[api]\nport=%s\n[radio]\nkind="emulated"\nport=%s\n[radio.peers.%s]\nhost="127.0.0.1"\nport=%s\nchannel=36\nmbps=40\n' $me $me $port $port $peer $its > $me.toml
        ../$1/bin/airfare check --config $me.toml; ../$1/bin/airfare relay --config $me.toml --trust-disk & pids+=" $!"
    done
    trap 'kill $pids' EXIT
    for _ in {1..60}; do curl -sf localhost:7400/healthz && curl -sf localhost:7402/healthz && break; sleep 1; done
    curl -sfL -X PUT localhost:7400/v1/streams/news -d '{"to": "b", "ladder": [[500, 55], [1000, 70], [2000, 82]]}'
    curl -sfL -X PUT localhost:7400/v1/streams/news/terms -d '{"ladder": [[800, 62], [1600, 78]], "weight": 1}'
    timeout 8 curl -sN localhost:7400/v1/streams/news/grants | grep '"kbps":1600'
    curl -sf localhost:7400/openapi.json localhost:7400/metrics > /dev/null; ../$1/bin/airfare stream stop news
}
pages() { # The maps and the origin serve their pages, and all that those name.
    set -e; ip link set lo up; export no_proxy='*'; mkdir -p videos
    $1/bin/airfare up --base-port 7400 --map-port 7470 & pids=$!
    $1/bin/airfare map 127.0.0.1:7400 --port 7471 & pids+=" $!"
    ports="7470 7471"; if [ $1 = wheel ]; then $1/bin/airfare origin videos & pids+=" $!"; ports+=" 7480"; fi
    trap 'kill $pids; wait' EXIT
    for port in $ports; do
        for _ in {1..90}; do curl -sf 127.0.0.1:$port/ > page.html && break; sleep 1; done; grep -qi '<html' page.html
        for file in $(grep -oE '(src|href)="[^":#]+"' page.html | cut -d'"' -f2); do curl -sf -o /dev/null 127.0.0.1:$port/${file#/} || { echo "$port lacks $file"; exit 1; }; done
    done
}
helps() { for command in $(COLUMNS=200 $1/bin/airfare --help | sed -n 's/^│ \([a-z][a-z-]*\)  .*/\1/p'); do $1/bin/airfare $command --help 2>&1 | grep Traceback && return 1; done; return 0; }
lab() { $1/bin/airfare generate drop small.json --relays 30 --streams 20 --duration 60 --seed 2 && $1/bin/airfare simulate small.json --record small.jsonl && $1/bin/airfare report small.json small.jsonl --out small.html; }
export -f relays pages
for name in bare wheel git; do
    try "$name: pip check" $name/bin/python -m pip check
    try "$name: every command's help" helps $name
    try "$name: two relays and a stream" unshare -n bash -c "relays $name"
done
try "bare: a lab command names the missing extra" bash -c 'bare/bin/airfare generate drop x.json 2>&1 | grep -v Traceback | grep "lab"'
for name in wheel git; do
    try "$name: generate, simulate and report" lab $name
    try "$name: the pages" unshare -n bash -c "pages $name"
done
exit $failed
