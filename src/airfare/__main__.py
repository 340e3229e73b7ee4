from airfare.cli import main

main()
