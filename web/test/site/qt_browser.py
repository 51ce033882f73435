"""Shows the URL in its argument with Qt WebEngine 5.15, which is Chromium 87, as in the TVs of 2022."""

import sys

from PyQt5.QtCore import QUrl
from PyQt5.QtWebEngineWidgets import QWebEnginePage, QWebEngineProfile, QWebEngineView
from PyQt5.QtWidgets import QApplication

application = QApplication(sys.argv[:1])
# A profile without a name stores nothing on disk.
profile = QWebEngineProfile()
page = QWebEnginePage(profile)
view = QWebEngineView()
view.setPage(page)
view.load(QUrl(sys.argv[1]))
view.show()
application.exec_()
