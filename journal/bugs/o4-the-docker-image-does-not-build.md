# The Docker image does not build

Bug: O4

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: The Docker image does not build.

**How it showed.** Whether Cargo can load the files that the Dockerfile is given. Nothing is compiled or downloaded.

**Not reached.** No fix has been tried.

**Test.** [`o4_docker_context.py`](../../audit/bugs/outside/o4_docker_context.py), expected to fail.
