# Prometheus rules for relays that are scraped in a job named "airfare".
groups:
  - name: airfare
    rules:
      - alert: RelayDown
        expr: up{job="airfare"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer, so no stream crosses it"
          description: Check its power and its links, then `systemctl status airfare`.

      - alert: RelayRestarting
        expr: changes(process_start_time_seconds{job="airfare"}[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
          description: Read `journalctl -u airfare`, and check its power supply.

      - alert: RelayNotReady
        expr: airfare_ready == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot catch up with its replicas, so its earlier streams wait"
          description: Bring the relays around it back up.

      - alert: RelayCannotSave
        expr: airfare_missing_voters > 0 or airfare_streams_in_doubt > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for neighbours that keep copies of its streams"
          description: "`airfare doctor` says what waits. If they are renamed or gone for good, start it once with `--trust-disk`."

      - alert: RelayAlone
        expr: airfare_neighbours{state="alive"} == 0 and on (instance) airfare_healthy == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears no other relay"
          description: Run `airfare doctor` on it.

      - alert: DiskFailing
        expr: increase(airfare_failed_syncs_total[10m]) > 0 or airfare_disk_failing == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot save, so starts, stops and caps fail"
          description: Free some space or replace the disk. With an empty one it recovers from its replicas.

      - alert: ShortOfProcessor
        expr: avg_over_time(airfare_short_of_processor[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of processor time, so starts and raises around it are slow"
          description: Running streams are kept. Look for other programs that take its processor, or give it a faster board.

      - alert: GrantsNotEnforced
        expr: airfare_enforcing == 0 and on (instance) airfare_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no tc rules on {{ $labels.interface }}"
          description: Run `airfare doctor` on it. Its log says what the kernel or `nft` objected to.

      - alert: CapacityUnknown
        expr: airfare_unmeasured_links > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is guessing the capacity of links on {{ $labels.interface }}"
          description: Give that interface `mbps` or a `capacity_file`, or mend the tool that writes the file.

      - alert: GroupOverloaded
        expr: airfare_link_load > 0.96
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The air around {{ $labels.instance }} to {{ $labels.to }} stays overloaded"
          description: Cuts should end an overload within 2 s. Look for heavy loss on that link, or a wild capacity figure.

      - alert: StreamsStalled
        expr: airfare_streams{state="stalled"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Streams from {{ $labels.instance }} are cut off"
          description: "`airfare stream list` names them, and `airfare why STREAM` says where the path breaks."

      - alert: StreamsPreempted
        expr: airfare_streams{state="preempted"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Streams from {{ $labels.instance }} have been waiting for air"
          description: They come back by themselves once their base layers fit. `airfare why STREAM` names the full group.

      - alert: GrantsNotDelivered
        expr: >-
          avg_over_time(airfare_destination_delivered_kbps[2m]) < 0.3 * avg_over_time(airfare_destination_granted_kbps[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Streams from {{ $labels.instance }} to {{ $labels.to }} deliver under 30% of their grants"
          description: >-
            Either their senders reserve air that they do not use, and should set a cap, or the path loses their packets:
            look for a capacity figure that is too high, or for heavy traffic that enters the mesh through no gate.

      - alert: ViewersRefused
        expr: increase(airfare_replies_total{result="refused"}[30m]) > 10
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} is turning viewers away"
          description: If base layers do not fit, the links with the highest prices are the ones to upgrade.

      - alert: GateDown
        expr: airfare_gate_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gate at {{ $labels.instance }} is not running, so no household is managed"
          description: Households are not slowed. Run `systemctl restart airfare-gate`.

      - alert: FileRefused
        expr: airfare_refused_files > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has refused a file of settings, keys or households, and uses the old one"
          description: "`airfare check` gives the line and the reason."

      - alert: RestartNeeded
        expr: airfare_unapplied_settings > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has changed settings that wait for a restart"
          description: "`airfare doctor` names them."

      - alert: NeighbourUnreadable
        expr: airfare_unreadable > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot decode a relay in earshot, and leaves half of the air to it"
          description: "`airfare doctor` names it. Upgrade whichever of the two runs the older version."

      - alert: DuplicateName
        expr: airfare_duplicate_name > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Two relays near {{ $labels.instance }} are both named {{ $labels.name }}"
          description: Run `airfare doctor` on that instance, which says how to rename one of them.

      - alert: WrongKey
        expr: rate(airfare_bad_beacons_total[10m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears beacons that it cannot verify on {{ $labels.interface }}"
          description: A neighbour has another key, or someone is forging them. Finish any change of key.
