"""All that the layers above the transport send through it. A new kind of entry or part is added here."""

from airfare.protocol.flows.messages import FlowEntry
from airfare.protocol.linkstate.messages import Inquiry, Loads, Report
from airfare.protocol.transport.message import Schema
from airfare.protocol.wire import Entry
from airfare.protocol.zones.messages import ZoneEntry

SCHEMA = Schema(Entry | FlowEntry | ZoneEntry, Loads, Inquiry, Report)
