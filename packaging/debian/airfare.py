#!/usr/lib/airfare/bin/python -I
from airfare.cli import main

main()
