#!/usr/lib/airfare/bin/python -I
from airfare.__main__ import main

main()
