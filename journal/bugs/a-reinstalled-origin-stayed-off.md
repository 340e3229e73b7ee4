# The origin and the map stayed off after their packages were removed and installed again

**Found by** a tester of the packages, at `987dcbae`. **Cause.** Their `prerm` disabled the service, where the relay's only stops it.

**Fix.** They do as the relay's package does. **Test.** `make deb-test`.
