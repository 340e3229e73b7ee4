# A host's name is its relay's name. Each interface takes the settings of a `[[radio.interfaces]]` table.
relays:
  vars:
    airfare_version: 4.0.0
    airfare_observe_only: false
  hosts:
    ridge:
      ansible_host: 10.0.0.2
      airfare_location: {latitude: 54.4701, longitude: -3.0712}
      airfare_interfaces:
        - {name: wlan0}
        - {name: eth1, channel: 149, mbps: 80}
  children:
    gateways:
      hosts:
        mill:
          ansible_host: 10.0.0.1
          # A gateway with no other relay in reach needs one of these. See docs/mixed-meshes.md.
          # airfare_second_data_dir: /var/lib/airfare/second
          # airfare_one_disk: true
          airfare_interfaces:
            - {name: eth1, channel: 149, mbps: 80}
