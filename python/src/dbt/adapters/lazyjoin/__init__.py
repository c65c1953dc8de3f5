"""The dbt adapter. A profile selects it with `type: lazyjoin`."""

from dbt.adapters.base import AdapterPlugin

from dbt.adapters.lazyjoin.adapter import LazyjoinAdapter
from dbt.adapters.lazyjoin.session import LazyjoinCredentials
from dbt.include import lazyjoin

Plugin = AdapterPlugin(
    adapter=LazyjoinAdapter,  # type: ignore[arg-type]
    credentials=LazyjoinCredentials,
    include_path=lazyjoin.PACKAGE_PATH,
)
